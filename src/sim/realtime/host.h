// What a run needs of the computer that it runs on.
#pragma once

#include <filesystem>

namespace canopy::realtime {

// Beside this program. Throws InputError if it is not there.
std::filesystem::path find_daemon();

// Raises this process's limit on open files. Throws InputError if that, or the memory, is too little.
void reserve_room(int devices, int samples_per_frame);

double own_cpu_s();
double own_peak_mb();
std::string processor_name();

}  // namespace canopy::realtime
