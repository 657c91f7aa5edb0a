// jemalloc reads this before MALLOC_CONF. By default it does not reuse a free extent of over 64
// times the requested size, so the buffers of closed connections would stay resident beside new
// ones. NOLINTNEXTLINE(misc-use-internal-linkage)
const char* malloc_conf = "lg_extent_max_active_fit:20";
