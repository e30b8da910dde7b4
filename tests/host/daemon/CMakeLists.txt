canopy_test(daemon canopy_capture canopy_daemon canopy_realtime)
add_dependencies(daemon_test canopy canopyd device_example)
canopy_bad_sectors(daemon)
target_link_options(daemon_test PRIVATE LINKER:--wrap=clock_gettime)  # for support/suspend.h
target_link_options(daemon_test PRIVATE LINKER:--wrap=sendmsg)  # for ports_test.cpp
target_link_options(daemon_test PRIVATE LINKER:--wrap=fsync,--wrap=fdatasync,--wrap=rename,--wrap=renameat2)  # for kill.h
