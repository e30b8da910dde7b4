canopy_test(store canopy_store)
add_dependencies(store_test canopy)
target_link_options(store_test PRIVATE -Wl,--wrap=read)
