package placement

// FirstUniqueID is the least segment id that a store issues. Each starts at a random place above it,
// so such an id means the same data wherever it is found. Earlier releases counted from 1.
const FirstUniqueID SegmentID = 1 << 40
