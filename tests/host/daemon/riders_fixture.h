// A phone's folder, with the watcher of its keys.
#pragma once

#include "daemon/keys/enroller.h"
#include "daemon/keys/rider.h"
#include "keys_fixture.h"

namespace canopy::daemon {

// Whether a device with the second keyring takes a beacon from one with the first, and else a message after
// that beacon.
inline bool is_heard(DeviceId id, const link::Keyring& sender, const link::Keyring& reader,
                     std::uint32_t second, bool is_beacon = true) {
  link::Sealer sealer(0, reader);
  const auto takes = [&](int demand, ByteView body) {
    const link::Header header{id, 1, 1, second, {.demand = demand}, link::Cast::kMulticast};
    const Bytes datagram = link::Sealer(id, sender).seal(0, header, body);
    const std::optional<link::Sealed> sealed = sealer.unveil(datagram);
    return sealed && sealer.open(*sealed);
  };
  return takes(0, {}) && (is_beacon || takes(300, link::encode_message({}, second)));
}

struct Phone {
  fs::path folder;
  DeviceId id = 0;
  std::unique_ptr<KeyWatcher> watcher{};
  std::string noted{};

  fs::path key() const { return folder / "key"; }
  fs::path data() const { return folder / ("data-" + std::to_string(id)); }
  std::array<fs::path, 2> ledger_copies() const {
    return {data() / "members.ledger", folder / fmt::format("key.revision.{}.ledger", id)};
  }
  const link::Keyring& keyring() const { return watcher->keyring(); }
  link::HeldLedger ledger() const {
    return keyring().empty() || !keyring().back().riders ? link::HeldLedger{} : keyring().back().riders->held;
  }

  // Its account has its folder's name.
  std::string ask(const fs::path& service, std::uint32_t second,
                  link::Role role = link::Role::kReceiver) const {
    Enroller enroller(service, 2, second);
    std::string answer = enroller.enrol(folder.filename().string(), role, enrolment_request(key())).answer;
    enroller.commit();
    return answer;
  }
  void enrol(const fs::path& service, std::uint32_t second, link::Role role = link::Role::kReceiver) {
    id = accept_enrolment(key(), ask(service, second, role)).id;
    restart();
  }
  void restart() {
    watcher.reset();
    noted.clear();
    fs::create_directories(data());
    watcher = std::make_unique<KeyWatcher>(id, key(), "", data(),
                                           [this](const std::string& text) { noted += text + "\n"; });
    settle();
  }
  void reread() {
    watcher->reload();
    settle();
  }
  void hear(const link::HeldLedger& held) {
    watcher->obey(std::array{link::Notice{.ledger = held}});
    settle();
  }
  // Lets every read and write end.
  void settle() {
    for (int round = 0; round < 4; ++round) {
      watcher->wait();
      watcher->poll(0);
    }
    watcher->wait();
  }
  bool hears(const Phone& sender, std::uint32_t second, bool is_beacon = true) const {
    return is_heard(sender.id, sender.keyring(), keyring(), second, is_beacon);
  }
};

inline void copy_over(const fs::path& from, const fs::path& to) {
  fs::copy(from, to, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
}

// What the operator gives a service, or a listed device, after a command.
inline void hand_out(const fs::path& operators, DeviceId id, const fs::path& folder) {
  fs::create_directories(folder);
  for (const char* name : {"members", "ledger"}) copy_over(operators / name, folder / name);
  copy_over(operators / fmt::format("devices/{}.key", id), folder / "key");
}

}  // namespace canopy::daemon
