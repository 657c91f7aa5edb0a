# The main job after the redesign

## Questions

One machine has no round trips and no 800 mounts, so it cannot answer these.

1. At a fifth of the full size, how far do the relay cache, the heartbeats, the three requests per file and the directory cache move the ratios to the bare commit?
2. At full size, is the collapse gone, and can 4,000 mounts hold their files open?
