// Keys as files of text, which only their owner may read. All of these throw InputError.
#pragma once

#include <filesystem>
#include <variant>

#include "link/identity/member_list.h"

namespace canopy::daemon {

// A daemon looks for the member list under this name beside its key, unless it is told another.
inline constexpr const char* kMemberListName = "members";

// An operator's key is 64 hexadecimal digits on one line. This never replaces a file.
void write_key_file(const std::filesystem::path& file, const link::NetworkKey& key);
// A file has several while the operator's key is being replaced.
void write_operator_keys(const std::filesystem::path& file, std::span<const link::NetworkKey> keys);
std::vector<link::NetworkKey> read_operator_keys(const std::filesystem::path& file);

// One line for each operator's key that has certified the device. It is not synced to the disk.
void write_device_keys(const std::filesystem::path& file, std::span<const link::DeviceKey> keys);
// What --key may name: a device's own keys, or an operator's key that all devices share.
std::variant<std::vector<link::DeviceKey>, link::NetworkKey> read_key_file(const std::filesystem::path& file);

void write_member_list(const std::filesystem::path& file, ByteView bytes);
link::MemberList read_member_list(const std::filesystem::path& file);

// What decides which of two member lists is the newer.
struct ListRank {
  link::PublicKey newest_issuer{};  // in the device's key file; zero under a shared key
  bool by_newest_issuer = false;    // that key has signed the list
  std::uint32_t revision = 0;
  friend bool operator==(const ListRank&, const ListRank&) = default;
};

void write_list_rank(const std::filesystem::path& file, const ListRank& rank);
// The lowest rank if there is no such file.
ListRank read_list_rank(const std::filesystem::path& file);

}  // namespace canopy::daemon
