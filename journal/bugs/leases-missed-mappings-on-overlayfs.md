# Leases missed mappings on overlayfs

**Found by** independent testers, which are models, from the kernel's source.

**How it showed.** With `torch.from_file(shared=True)` on a container's own disk, a push committed a torn file, and a pull lost a later write.

**Cause.** A mapping on overlayfs holds the file below, and a lease looks at the one above. So once the descriptor is closed, the kernel grants the lease.

**Fix.** A push reads such a file twice, as it does on NFS. Other file systems cost it one `fstatfs` for each file.
A pull looks for the mapping in `/proc/*/maps`, and only on overlayfs.

**Options.** Taking every file there for written would have had a pull keep every old version for good, since no later pull could find it closed.
The push could have used `/proc` too and saved its second reading, but that does not show other users' processes, and a torn commit is a wrong answer.

**Tests.** `TestAMappingShowsAfterItsDescriptorIsClosed` mounts an overlay.
