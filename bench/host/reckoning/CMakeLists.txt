add_executable(walks_bench walks_bench.cpp)
target_include_directories(walks_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(walks_bench PRIVATE canopy_reckoning ZLIB::ZLIB fmt::fmt)
