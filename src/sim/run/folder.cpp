#include "run/folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <regex>
#include <set>

#include "os/file.h"
#include "records/formats.h"

namespace canopy::run {
namespace {

namespace fs = std::filesystem;

std::optional<nlohmann::json> read_run(const fs::path& file) {
  std::ifstream in(file);
  const nlohmann::json run = nlohmann::json::parse(in, nullptr, false);
  try {
    records::run_from_json(run);
  } catch (const InputError&) {
    return std::nullopt;
  }
  if (!run.contains("scenario")) return std::nullopt;
  return std::optional<nlohmann::json>(std::in_place, run);
}

// Also of a draft that os::replace_file left behind.
bool is_named(const fs::path& entry, const std::regex& names) {
  static const std::regex draft(R"(\.\d+\.part$)");
  return std::regex_match(std::regex_replace(entry.filename().string(), draft, ""), names);
}

// Removes the folder too, unless something else is left in it. A link is never followed.
void remove_entries(const fs::path& folder, const std::function<void(const fs::path&)>& remove_if_ours) {
  if (!fs::is_directory(fs::symlink_status(folder))) return;
  for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(folder), {}))
    remove_if_ours(entry);
  ::rmdir(folder.c_str());
}

}  // namespace

bool is_device_file(const fs::path& file) {
  static const std::regex names(
      R"(grids-\d+\.log|members\.(revision|earlier)(\.spare)?|bulletin|played\.txt|nmea\.address)");
  return is_named(file, names);
}

void erase_device_files(const fs::path& folder) {
  // A link would have the next run write over the files of the one that it leads to.
  if (fs::is_symlink(folder)) fs::remove(folder);
  remove_entries(folder, [](const fs::path& entry) {
    if (is_device_file(entry)) fs::remove(entry);
  });
}

Folder::Folder(const fs::path& path) : path_(fs::absolute(path)) {
  make_folder(path_);
  lock_ = os::Descriptor(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_) os::fail("cannot open " + path.string());
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw InputError(fmt::format("another run is writing to {}", path.string()));
  }
  if (fs::is_empty(path_)) return;
  earlier_run_ = read_run(path_ / "run.json");
  if (!earlier_run_) {
    throw InputError(fmt::format(
        "{} is not empty, and is not the folder of an earlier run: choose another --out", path.string()));
  }
}

void Folder::clear() {
  if (earlier_run_ && !earlier_run_->at("complete").get<bool>() && !earlier_run_->at("hosts").empty()) {
    throw InputError(fmt::format(
        "{} holds one machine's share of an unfinished run. Rejoin with that run's command, choose another "
        "--out, or delete the folder",
        path_.string()));
  }
  for (const char* name : {"outputs", "truth", "audit"}) {
    for (const fs::path& entry : entries_of_devices(name)) fs::remove(entry);
  }
  for (const fs::path& device : entries_of_devices("devices")) erase_device_files(device);
  for (const fs::path& device : entries_of_devices("archive")) {
    remove_entries(device, [](const fs::path& copy) {
      static const std::regex number(R"(\d+)");
      if (is_named(copy, number)) erase_device_files(copy);
    });
  }
  for (const char* name : {"outputs", "truth", "audit", "devices", "archive"})
    ::rmdir((path_ / name).c_str());
  remove_entries(work(), [](const fs::path& entry) {
    static const std::regex names(R"(keys|bulletin|old-\d+-\d+|checkpoint|galileo_codes\.txt|canopyd\.log)");
    if (is_named(entry, names)) fs::remove_all(entry);
  });
  // run.json stays until it is replaced, so that a run stopped just now leaves a folder that can be reused.
  for (const char* name : {"summary.json.gz", "report.html"}) fs::remove(path_ / name);
  earlier_run_.reset();
}

std::vector<fs::path> Folder::entries_of_devices(const std::string& part) const {
  static const std::map<std::string, std::set<std::string>> endings{
      {"outputs", {".jsonl"}},
      {"truth", {".jsonl"}},
      {"audit", {".csv", ".alignments", ".claims.jsonl"}},
      {"devices", {""}},
      {"archive", {""}}};
  std::vector<fs::path> entries;
  if (!fs::is_directory(path_ / part)) return entries;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ / part)) {
    const std::string name = entry.path().filename();
    const std::size_t digits = std::min(name.find_first_not_of("0123456789"), name.size());
    if (digits > 0 && endings.at(part).contains(name.substr(digits))) entries.push_back(entry.path());
  }
  return entries;
}

void Folder::write_run(const nlohmann::json& run) const {
  os::replace_file(path_ / "run.json",
                   run.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  if (fsync(lock_.get()) != 0) os::fail("cannot sync " + path_.string());
}

void Folder::sync() const {
  if (syncfs(lock_.get()) != 0) os::fail("cannot sync " + path_.string());
}

fs::path Folder::outputs(DeviceId id) const { return path_ / fmt::format("outputs/{}.jsonl", id); }
fs::path Folder::truth(DeviceId id) const { return path_ / fmt::format("truth/{}.jsonl", id); }
fs::path Folder::audit(DeviceId id) const { return path_ / fmt::format("audit/{}.csv", id); }
fs::path Folder::device(DeviceId id) const { return path_ / fmt::format("devices/{}", id); }

fs::path Folder::next_archive(DeviceId id) const {
  const auto archive = [&](int k) { return path_ / fmt::format("archive/{}/{}", id, k); };
  int k = 0;
  while (fs::exists(archive(k))) ++k;
  return archive(k);
}

void make_folder(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) throw InputError(fmt::format("cannot create the folder {}: {}", path.string(), error.message()));
}

void append_to_file(const fs::path& file, std::string_view text) {
  const auto open_file = [&] { return open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_APPEND, 0644); };
  os::Descriptor out(open_file());
  if (!out && errno == ENOENT) {
    make_folder(file.parent_path());
    out = os::Descriptor(open_file());
  }
  if (!out) os::fail("cannot write " + file.string());
  while (!text.empty()) {
    const ssize_t written = write(out.get(), text.data(), text.size());
    if (written <= 0) os::fail("cannot write " + file.string());
    text.remove_prefix(written);
  }
}

}  // namespace canopy::run
