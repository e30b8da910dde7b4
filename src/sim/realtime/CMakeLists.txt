canopy_library(realtime canopy_base canopy_client canopy_daemon canopy_diskshim canopy_frontend
               canopy_generator canopy_hal canopy_os canopy_records canopy_run canopy_simulation canopy_store canopy_truth canopy_world
               Threads::Threads)
