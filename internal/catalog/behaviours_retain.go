package catalog

// ReleasesNoteWhatStays records when a removed commit or page last shared an object that stays: see objects.Left.
const ReleasesNoteWhatStays = V5
