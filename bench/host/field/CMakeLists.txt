add_executable(field_bench air.cpp handheld.cpp host_network.cpp main.cpp operator.cpp sample_radio.cpp)
target_link_libraries(field_bench PRIVATE canopy_capture canopy_realtime)
