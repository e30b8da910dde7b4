// The texts that describe a recording: SigMF metadata, and a config file with which canopyd plays it.
#pragma once

#include "daemon/options.h"
#include "standalone/live_facts.h"

namespace canopy::daemon {

// The settings that play the recording. Its first sample came when the oscillator read `origin`.
standalone::Settings playing_settings(const Options& options, const hal::Assistance& assistance,
                                      LocalNs origin, int samples_per_frame);

// Such as "7-20270110T101653.120Z".
std::string take_stem(DeviceId id, const standalone::Settings& settings);
std::string take_metadata(const standalone::Settings& settings, const standalone::LiveFacts& facts);
// The endings of the copies of the navigation file and of Galileo's codes are empty if there is none.
std::string take_config(const Options& options, const standalone::Settings& settings,
                        const std::string& navigation, const std::string& galileo_codes);

}  // namespace canopy::daemon
