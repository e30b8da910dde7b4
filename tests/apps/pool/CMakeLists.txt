canopy_test(pool canopy_pool)
add_dependencies(pool_test canopy)
