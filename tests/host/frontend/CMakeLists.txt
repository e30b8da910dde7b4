canopy_test(frontend canopy_frontend Threads::Threads)
