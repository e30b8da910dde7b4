#include "store/simulated_disk.h"

#include <algorithm>

#include "os/file.h"

namespace canopy::store {
namespace {

void put(Bytes& file, std::size_t offset, ByteView bytes) {
  file.resize(std::max(file.size(), offset + bytes.size()));
  std::copy(bytes.begin(), bytes.end(), file.begin() + static_cast<std::ptrdiff_t>(offset));
}

void spoil(std::span<std::uint8_t> bytes, std::mt19937_64& random) {
  if (bytes.empty()) return;
  const std::size_t kept = random() % 2 == 0 ? 0 : random() % bytes.size();
  const bool garbled = random() % 2 == 0;
  for (std::uint8_t& byte : bytes.subspan(kept)) byte = garbled ? static_cast<std::uint8_t>(random()) : 0;
}

}  // namespace

void tear_write(std::span<std::uint8_t> file, std::span<std::uint8_t> written, std::mt19937_64& random) {
  spoil(written, random);
  if (written.empty() || random() % 2 == 0) return;
  const auto offset = static_cast<std::size_t>(written.data() - file.data());
  for (std::size_t at = offset - offset % kPageBytes; at < offset + written.size(); at += kPageBytes)
    spoil(file.subspan(at, std::min(kPageBytes, file.size() - at)), random);
}

std::vector<std::string> SimulatedDisk::list() const {
  std::vector<std::string> names;
  names.reserve(synced_.size());
  for (const auto& file : synced_) names.push_back(file.first);
  return names;
}

Bytes SimulatedDisk::read(const std::string& name) const {
  const auto file = synced_.find(name);
  if (file == synced_.end()) return {};
  Bytes content = file->second;
  for (const Write& pending : unsynced_) {
    if (pending.name == name) put(content, pending.offset, pending.bytes);
  }
  return content;
}

bool SimulatedDisk::create(const std::string& name) {
  current_ = name;
  return !full_ && synced_.emplace(name, Bytes()).second;
}

bool SimulatedDisk::write(std::size_t offset, ByteView bytes) {
  if (full_) return false;
  unsynced_.push_back({current_, offset, Bytes(bytes.begin(), bytes.end())});
  return true;
}

bool SimulatedDisk::sync() {
  const auto is_current = [&](const Write& pending) { return pending.name == current_; };
  for (const Write& pending : unsynced_) {
    if (!syncs_fail_ && is_current(pending)) put(synced_[current_], pending.offset, pending.bytes);
  }
  std::erase_if(unsynced_, is_current);
  return !syncs_fail_;
}

void SimulatedDisk::shorten(std::size_t size) {
  if (const auto file = synced_.find(current_); file != synced_.end())
    file->second.resize(std::min(size, file->second.size()));
}

void SimulatedDisk::remove(const std::string& name) {
  synced_.erase(name);
  std::erase_if(unsynced_, [&](const Write& pending) { return pending.name == name; });
}

void SimulatedDisk::tear(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  for (const Write& pending : unsynced_) {
    Bytes& file = synced_[pending.name];
    put(file, pending.offset, pending.bytes);
    tear_write(file, std::span(file).subspan(pending.offset, pending.bytes.size()), random);
  }
  unsynced_.clear();
}

void SimulatedDisk::restore(const SimulatedDisk& snapshot) {
  synced_ = snapshot.synced_;
  unsynced_.clear();
}

void SimulatedDisk::erase() { restore(SimulatedDisk()); }

void SimulatedDisk::dump(const std::filesystem::path& folder) const {
  std::filesystem::create_directories(folder);
  for (const auto& [name, content] : synced_) os::write_file(folder / name, content);
}

}  // namespace canopy::store
