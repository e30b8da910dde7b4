// Hands the last deadline from one run to the next in the same boot. Without it, samples that waited through
// a restart would pass for prompt ones.
#pragma once

#include <filesystem>
#include <future>

#include "frontend/time_keeper.h"

namespace canopy::daemon {

// A file that cannot be read or written stops nothing: the next run then starts as the first of its boot.
class DeadlineRecord {
 public:
  using Held = frontend::TimeKeeper::Held;

  DeadlineRecord(const std::filesystem::path& data, std::string boot_id);

  std::optional<Held> read() const;
  // Call after each step. Another thread writes it about twice a minute, once a fix has limited it.
  void keep(const std::optional<Held>& held);

 private:
  std::filesystem::path file_;
  std::string boot_id_;
  std::optional<Held> written_;
  std::future<void> writing_;
};

}  // namespace canopy::daemon
