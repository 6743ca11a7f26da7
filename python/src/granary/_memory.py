"""Memory that is shared with the granary process. It has no name, so it goes with the last process that has it."""

import bisect
import mmap
import os

import torch

from ._errors import TensorError

# Only the pages that are written take memory, so one mapping of this size serves steps of any size.
CAPACITY = 1 << 40
_PORTABLE = 1  # cudaHostRegisterPortable: pinned for every device


def _pages(start: int, end: int) -> tuple[int, int]:
    return start - start % mmap.PAGESIZE, end + -end % mmap.PAGESIZE


class Memory:
    """Holds one step, as stretches of pages. While steps keep their layout, they reuse the pages, and those stay pinned for CUDA."""

    def __init__(self) -> None:
        self.descriptor = os.memfd_create("granary")
        os.ftruncate(self.descriptor, CAPACITY)
        self._mapping = mmap.mmap(self.descriptor, CAPACITY)
        self._mapping.madvise(mmap.MADV_DONTDUMP)
        with torch.inference_mode(False):  # or it could be written only in that mode
            self._bytes = torch.frombuffer(self._mapping, dtype=torch.uint8)
        self._views: dict[int, torch.Tensor] = {}  # by their addresses; making one takes longer than a small copy
        self._files: list[tuple[int, int]] = []
        self._tensors: list[tuple[int, int]] = []
        self._pinned: list[tuple[int, int]] = []
        self._is_from_cuda = False
        self._copying: set[torch.cuda.Stream] = set()

    def write(self, address: int, data: bytes) -> None:
        self._mapping[address : address + len(data)] = data

    def copy(self, address: int, tensor: torch.Tensor, dtype: torch.dtype) -> None:
        """A copy from a GPU is queued on the current stream, and has ended only after `wait`."""
        target = self._views.get(address)
        if target is None or target.dtype != dtype or target.shape != tensor.shape:
            end = address + tensor.numel() * dtype.itemsize
            if end > CAPACITY:
                raise TensorError(f"one rank can publish at most {CAPACITY >> 30} GiB")
            if end == address:
                return
            with torch.inference_mode(False):
                target = self._views[address] = self._bytes[address:end].view(dtype).view(tensor.shape)
        if is_cuda := tensor.is_cuda:
            # CUDA refuses a copy into memory of which only a part is pinned.
            before = bisect.bisect(self._pinned, (address, CAPACITY))
            if not before or self._pinned[before - 1][1] < address + target.nbytes:
                self._unpin()
            self._is_from_cuda = True
            self._copying.add(torch.cuda.current_stream(tensor.device))
            tensor = tensor.to(dtype)  # The GPU is the quicker at that.
        if dtype.itemsize == 1 and tensor.dtype == dtype:  # Some of these types can be copied only as bytes.
            target, tensor = target.view(torch.uint8), tensor.view(torch.uint8)
        target.copy_(tensor, non_blocking=is_cuda)

    def wait(self) -> None:
        while self._copying:
            self._copying.pop().synchronize()

    def keep_only(self, files: list[tuple[int, int]], tensors: list[tuple[int, int]]) -> None:
        """Ends a step that has these stretches, in order. It frees what earlier steps have left between the files, and pins the tensors' pages."""
        self.wait()
        wanted = [_pages(*stretch) for stretch in tensors if self._is_from_cuda and stretch[0] < stretch[1]]
        self._is_from_cuda = False
        if wanted != self._pinned:
            self._unpin()
        if self._tensors not in ([], tensors):
            self._views.clear()
        self._tensors = tensors
        if files != self._files:
            self._free_around(files)
        for start, end in wanted[len(self._pinned) :]:
            torch.cuda.check_error(torch.cuda.cudart().cudaHostRegister(self._bytes.data_ptr() + start, end - start, _PORTABLE))
            self._pinned.append((start, end))

    def close(self) -> None:
        self._unpin()
        self._free_around([])
        del self._views, self._bytes, self._mapping  # It is unmapped once no tensor points into it.
        os.close(self.descriptor)

    def _free_around(self, files: list[tuple[int, int]]) -> None:
        self._files, free = files, 0
        for start, end in [*(_pages(*stretch) for stretch in files), (CAPACITY, CAPACITY)]:
            if free < start:
                self._mapping.madvise(mmap.MADV_REMOVE, free, start - free)
            free = end

    def _unpin(self) -> None:
        while self._pinned:
            self.wait()
            start, _ = self._pinned.pop()
            torch.cuda.check_error(torch.cuda.cudart().cudaHostUnregister(self._bytes.data_ptr() + start))
