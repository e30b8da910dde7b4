// Keys as files of text, which only their owner may read. All of these throw InputError.
#pragma once

#include <filesystem>
#include <variant>

#include "daemon/keys/drafts.h"
#include "link/identity/member_list.h"

namespace canopy::daemon {

// A daemon looks for the member list under this name beside its key, unless it is told another.
inline constexpr const char* kMemberListName = "members";

// An operator's key, and its place among the others, as a device's key file gives them.
struct Authority {
  link::PublicKey key{};
  std::uint32_t term = 0;  // zero in a key file of an earlier release, and for a shared key
  // The keys that came before it, the network's first one first. Without a term, only those that are known.
  std::vector<link::PublicKey> after{};

  // Whether both have terms, and count them from the same first key.
  bool shares_network_with(const Authority& other) const;
  // Of two keys, at most one replaces the other. Neither does if they are of different networks, or were made
  // in copies of one folder that did not know of each other.
  bool replaces(const Authority& other) const;

  friend bool operator==(const Authority&, const Authority&) = default;
};

// What the operator hands to one device.
struct DeviceKeys {
  // One of each for every operator's key in use, oldest first.
  std::vector<link::DeviceKey> keys;
  std::vector<Authority> authorities;
  // The same in every key file of this device, so that what it seals outlasts a new one.
  std::optional<link::Secret> locker{};
  std::optional<link::Enrolment> enrolment{};  // of a rider
};

// An operator's key is 64 hexadecimal digits on one line. This never replaces a file.
void write_key_file(const std::filesystem::path& file, const link::NetworkKey& key);
// A file has every key that the operator has had, oldest first. This marks it as one that has a member list,
// and gives the keys' terms, which a list from an older backup may lack.
void draft_operator_keys(Drafts& drafts, const std::filesystem::path& file,
                         std::span<const link::NetworkKey> keys, std::span<const std::uint32_t> terms);
// Of its first keys. A file of an earlier release has none.
std::vector<std::uint32_t> read_operator_terms(const std::filesystem::path& file);
std::vector<link::NetworkKey> read_operator_keys(const std::filesystem::path& file);
bool has_signed_a_list(const std::filesystem::path& operator_file);

// For a network whose operator has had just the issuers of these keys. It is not synced to the disk.
void write_device_keys(const std::filesystem::path& file, std::span<const link::DeviceKey> keys);
void draft_device_keys(Drafts& drafts, const std::filesystem::path& file, const DeviceKeys& keys,
                       Drafts::Sync sync = Drafts::Sync::kNo);
// A rider's key file holds only its secret until its first request has been answered. This never replaces a
// file.
void write_waiting_secret(const std::filesystem::path& file, const link::Secret& secret);
// Nothing for any other key file.
std::optional<link::Secret> read_waiting_secret(const std::filesystem::path& file);
Bytes enrolment_bytes(const link::Enrolment& enrolment);
std::optional<link::Enrolment> enrolment_in(ByteView bytes);
// What --key may name: a device's own keys, or an operator's key that all devices share.
using KeyFile = std::variant<DeviceKeys, link::NetworkKey>;
KeyFile read_key_file(const std::filesystem::path& file);
// For the content of that file.
KeyFile parse_key_file(std::string_view content, const std::filesystem::path& file);

inline constexpr std::size_t kMaxLockedBytes = 4096;
// A device's keys, hidden from whoever lacks its locker.
std::string lock_keys(std::span<const link::DeviceKey> keys, const link::Secret& locker);
// None if the bytes are damaged, or were locked with another.
std::vector<link::DeviceKey> unlock_keys(std::string_view bytes, const link::Secret& locker);

void write_member_list(const std::filesystem::path& file, ByteView bytes);
void draft_member_list(Drafts& drafts, const std::filesystem::path& file, ByteView bytes);
link::MemberList read_member_list(const std::filesystem::path& file);
// For the content of that file.
link::MemberList parse_member_list(std::string_view bytes, const std::filesystem::path& file);
// For a signer of bulletins or all-clears. With no `members` the list is beside the key, or else in the
// folder above, as in the operator's folder.
std::filesystem::path signers_list_file(const std::filesystem::path& key,
                                        const std::filesystem::path& members);
link::MemberList read_signers_list(const std::filesystem::path& key, const std::filesystem::path& members);
// The operator's keys that a signer's key file names, oldest first.
std::vector<Authority> read_signers_authorities(const std::filesystem::path& key);
// The newest of them that has signed the list. Anyone can add a signature, a term or a lost generation.
std::optional<Authority> newest_signer(std::span<const Authority> authorities, const link::Membership& list);
link::SigningKey read_signing_key(const std::filesystem::path& key, const std::filesystem::path& members);

std::string to_hex(const link::Secret& bytes);
// Nothing unless the text is a whole number of keys, and at least one.
std::optional<std::vector<link::Secret>> from_hex(std::string_view text);
// Nothing unless the text is one key.
std::optional<link::Secret> one_from_hex(std::string_view text);
std::string checksum_of(std::string_view text);
// URL-safe, and without padding.
std::string to_base64(ByteView bytes);
std::optional<Bytes> from_base64(std::string_view text);
inline ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

}  // namespace canopy::daemon
