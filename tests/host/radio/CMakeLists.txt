# A SoapySDR module, which canopyd loads as it would a real radio's.
add_library(file_radio MODULE module/file_radio.cpp)
target_link_libraries(file_radio PRIVATE PkgConfig::soapy)
set_target_properties(file_radio PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/soapy)

canopy_test(radio canopy_capture canopy_daemon canopy_radio canopy_realtime)
add_dependencies(radio_test canopy canopyd file_radio)
