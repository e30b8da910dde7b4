#include "daemon/keys/key_file.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <charconv>
#include <iterator>
#include <map>
#include <sstream>

#include "daemon/keys/record_keeper.h"
#include "link/identity/card.h"
#include "os/file.h"
#include "store/reader.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDeviceKeyWord = "canopy-device-key-2";
constexpr std::string_view kEarlierKeyWord = "canopy-device-key";
constexpr std::string_view kWaitingWord = "canopy-rider-secret ";
constexpr int kBase64 = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr std::string_view kCheckName = "check=";
constexpr std::size_t kMaxKeyFileBytes = 1 << 20;
constexpr std::string_view kListMark = " # Back this file up together with the member list, `members`.";
constexpr std::string_view kTermsMark = " Terms: ";
constexpr mode_t kOwnerAlone = 0600;
constexpr mode_t kEveryone = 0644;

using Sync = Drafts::Sync;

std::string read_text(const fs::path& file) {
  return std::string(os::without_byte_order_mark(os::read_file(file, kMaxKeyFileBytes)));
}

std::string_view without_comment(std::string_view text) { return text.substr(0, text.find('#')); }

std::uint32_t number_in(const std::string& text) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? number : 0;
}

// Each reads what follows an entry's first word, and returns false if that is not whole.
bool read_earlier_entry(std::istream& in, DeviceKeys& found) {
  DeviceId id = 0;
  std::string issuer;
  std::string secret;
  in >> id >> issuer >> secret;
  const auto halves = in ? from_hex(issuer + secret) : std::nullopt;
  if (id == 0 || !halves || halves->size() != 2) return false;
  Authority authority{halves->front()};
  for (const link::DeviceKey& key : found.keys) authority.after.push_back(key.issuer);
  found.keys.push_back({id, halves->front(), halves->back()});
  found.authorities.push_back(std::move(authority));
  return true;
}

// A device never goes back to a lower term, so one damaged digit must not raise it. Hence the check. Fields
// with other names are left to later releases.
bool read_entry(std::istream& in, DeviceKeys& found) {
  std::map<std::string, std::string> fields;
  std::string checked(kDeviceKeyWord);
  std::string word;
  while (in >> word && !word.starts_with(kCheckName)) {
    checked += " " + word;
    fields[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  const DeviceId id = number_in(fields["id"]);
  const std::uint32_t term = number_in(fields["term"]);
  const auto issuer = one_from_hex(fields["operator"]);
  const auto secret = one_from_hex(fields["secret"]);
  if (word != std::string(kCheckName) + checksum_of(checked) || id == 0 || term == 0 || !issuer || !secret)
    return false;
  found.keys.push_back({id, *issuer, *secret});
  found.authorities.push_back(
      {*issuer, term, from_hex(fields["after"]).value_or(std::vector<link::Secret>())});
  found.locker = one_from_hex(fields["locker"]);
  if (!fields.contains("enrolment")) return true;
  found.enrolment = enrolment_in(from_base64(fields["enrolment"]).value_or(Bytes()));
  return found.enrolment.has_value();
}

DeviceKeys parse_device_keys(std::string_view text, const fs::path& file) {
  DeviceKeys found;
  std::istringstream in{std::string(text)};
  for (std::string word; in >> word;) {
    if (word == kDeviceKeyWord ? read_entry(in, found)
                               : word == kEarlierKeyWord && read_earlier_entry(in, found))
      continue;
    throw InputError(file.string() + " is not a whole device key. `canopy keys certify` writes it again");
  }
  return found;
}

const link::PublicKey& first_key_of(const Authority& authority) {
  return authority.after.empty() ? authority.key : authority.after.front();
}

}  // namespace

bool Authority::shares_network_with(const Authority& other) const {
  return term != 0 && other.term != 0 && first_key_of(*this) == first_key_of(other);
}

bool Authority::replaces(const Authority& other) const {
  if (key == other.key || std::ranges::count(other.after, key) > 0) return false;
  return std::ranges::count(after, other.key) > 0 || (shares_network_with(other) && term > other.term);
}

std::string checksum_of(std::string_view text) { return store::payload_hash(bytes_of(text)); }

std::string to_base64(ByteView bytes) {
  std::string text(::sodium_base64_encoded_len(bytes.size(), kBase64), '\0');
  ::sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), kBase64);
  text.pop_back();
  return text;
}

std::optional<Bytes> from_base64(std::string_view text) {
  Bytes bytes(text.size());
  std::size_t size = 0;
  if (text.empty() || ::sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), " \t\r\n",
                                          &size, nullptr, kBase64) != 0)
    return std::nullopt;
  bytes.resize(size);
  return bytes;
}

Bytes enrolment_bytes(const link::Enrolment& enrolment) {
  Bytes bytes;
  ByteWriter out(bytes);
  link::put_card(out, enrolment.card);
  for (const auto& [generation, key] : enrolment.group_keys) {
    out.put(generation);
    out.put_bytes(key);
  }
  return bytes;
}

std::optional<link::Enrolment> enrolment_in(ByteView bytes) {
  ByteReader in(bytes);
  link::Enrolment enrolment{link::get_card(in)};
  while (in.remaining() > 0) {
    const auto generation = in.get<std::uint32_t>();
    enrolment.group_keys.emplace_back(generation, link::get_fixed<sizeof(link::Secret)>(in));
  }
  return in.ok() ? std::optional(enrolment) : std::nullopt;
}

void write_waiting_secret(const fs::path& file, const link::Secret& secret) {
  write_new_file(file, fmt::format("{}{}\n", kWaitingWord, to_hex(secret)), kOwnerAlone);
}

std::optional<link::Secret> read_waiting_secret(const fs::path& file) {
  const std::string text = read_text(file);
  return text.starts_with(kWaitingWord) ? one_from_hex(std::string_view(text).substr(kWaitingWord.size()))
                                        : std::nullopt;
}

std::string to_hex(const link::Secret& bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

std::optional<std::vector<link::Secret>> from_hex(std::string_view text) {
  std::vector<link::Secret> keys(text.size() / (2 * sizeof(link::Secret)) + 1);
  std::size_t size = 0;
  if (::sodium_hex2bin(keys.front().data(), keys.size() * sizeof(link::Secret), text.data(), text.size(),
                       " \t\r\n", &size, nullptr) != 0 ||
      size == 0 || size % sizeof(link::Secret) != 0) {
    return std::nullopt;
  }
  keys.resize(size / sizeof(link::Secret));
  return keys;
}

std::optional<link::Secret> one_from_hex(std::string_view text) {
  const auto keys = from_hex(text);
  return keys && keys->size() == 1 ? std::optional(keys->front()) : std::nullopt;
}

void write_key_file(const fs::path& file, const link::NetworkKey& key) {
  write_new_file(file, to_hex(key) + "\n", kOwnerAlone);
}

void draft_operator_keys(Drafts& drafts, const fs::path& file, std::span<const link::NetworkKey> keys,
                         std::span<const std::uint32_t> terms) {
  std::string text;
  for (const link::NetworkKey& key : keys) text += (text.empty() ? "" : "\n") + to_hex(key);
  drafts.add(file, fmt::format("{}{}{}{}\n", text, kListMark, kTermsMark, fmt::join(terms, " ")), kOwnerAlone,
             Sync::kYes);
}

std::vector<std::uint32_t> read_operator_terms(const fs::path& file) {
  const std::string text = read_text(file);
  const std::size_t mark = text.find(kTermsMark);
  std::istringstream in(mark == std::string::npos ? "" : text.substr(mark + kTermsMark.size()));
  return {std::istream_iterator<std::uint32_t>(in), {}};
}

std::vector<link::NetworkKey> read_operator_keys(const fs::path& file) {
  if (auto keys = from_hex(without_comment(read_text(file)))) return std::move(*keys);
  throw InputError(file.string() + " does not hold an operator's key of 64 hexadecimal digits");
}

bool has_signed_a_list(const fs::path& operator_file) {
  return read_text(operator_file).find(kListMark) != std::string::npos;
}

void write_device_keys(const fs::path& file, std::span<const link::DeviceKey> keys) {
  DeviceKeys content{{keys.begin(), keys.end()}, {}};
  std::vector<link::PublicKey> after;
  for (const link::DeviceKey& key : keys) {
    content.authorities.push_back({key.issuer, static_cast<std::uint32_t>(after.size() + 1), after});
    after.push_back(key.issuer);
  }
  Drafts drafts;
  draft_device_keys(drafts, file, content);
  drafts.commit();
}

void draft_device_keys(Drafts& drafts, const fs::path& file, const DeviceKeys& keys, Sync sync) {
  std::string text;
  for (std::size_t k = 0; k < keys.keys.size(); ++k) {
    const Authority& authority = keys.authorities[k];
    std::string entry = fmt::format("{} id={} term={} operator={} secret={}", kDeviceKeyWord, keys.keys[k].id,
                                    authority.term, to_hex(authority.key), to_hex(keys.keys[k].secret));
    if (keys.locker) entry += " locker=" + to_hex(*keys.locker);
    if (keys.enrolment) entry += " enrolment=" + to_base64(enrolment_bytes(*keys.enrolment));
    if (!authority.after.empty()) entry += " after=";
    for (const link::PublicKey& key : authority.after) entry += to_hex(key);
    text += fmt::format("{} {}{}\n", entry, kCheckName, checksum_of(entry));
  }
  drafts.add(file, text, kOwnerAlone, sync);
}

KeyFile read_key_file(const fs::path& file) {
  return parse_key_file(os::read_file(file, kMaxKeyFileBytes), file);
}

KeyFile parse_key_file(std::string_view content, const fs::path& file) {
  const std::string_view text = os::without_byte_order_mark(content);
  if (text.starts_with(kEarlierKeyWord)) return parse_device_keys(text, file);
  if (text.starts_with(kWaitingWord))
    throw InputError(file.string() + " is not enrolled yet. Give `canopy keys accept` the service's answer");
  if (const auto key = one_from_hex(without_comment(text))) return *key;
  throw InputError(file.string() +
                   " holds neither a device's key from `canopy keys certify` nor 64 hexadecimal digits");
}

// The nonce is a keyed hash of the content, so the same keys give the same bytes, and are not written again.
std::string lock_keys(std::span<const link::DeviceKey> keys, const link::Secret& locker) {
  static_assert(std::has_unique_object_representations_v<link::DeviceKey>);
  const auto* const plain = reinterpret_cast<const std::uint8_t*>(keys.data());
  std::string bytes(crypto_secretbox_NONCEBYTES + crypto_secretbox_MACBYTES + keys.size_bytes(), '\0');
  auto* const nonce = reinterpret_cast<std::uint8_t*>(bytes.data());
  crypto_generichash(nonce, crypto_secretbox_NONCEBYTES, plain, keys.size_bytes(),
                     link::wrapping_key(locker, 0).data(), locker.size());
  crypto_secretbox_easy(nonce + crypto_secretbox_NONCEBYTES, plain, keys.size_bytes(), nonce,
                        link::wrapping_key(locker, 1).data());
  return bytes;
}

std::vector<link::DeviceKey> unlock_keys(std::string_view bytes, const link::Secret& locker) {
  constexpr std::size_t kOverhead = crypto_secretbox_NONCEBYTES + crypto_secretbox_MACBYTES;
  if (bytes.size() <= kOverhead || (bytes.size() - kOverhead) % sizeof(link::DeviceKey) != 0) return {};
  std::vector<link::DeviceKey> keys((bytes.size() - kOverhead) / sizeof(link::DeviceKey));
  const auto* const nonce = reinterpret_cast<const std::uint8_t*>(bytes.data());
  if (crypto_secretbox_open_easy(
          reinterpret_cast<std::uint8_t*>(keys.data()), nonce + crypto_secretbox_NONCEBYTES,
          bytes.size() - crypto_secretbox_NONCEBYTES, nonce, link::wrapping_key(locker, 1).data()) != 0)
    return {};
  return keys;
}

void write_member_list(const fs::path& file, ByteView bytes) {
  Drafts drafts;
  draft_member_list(drafts, file, bytes);
  drafts.commit();
}

void draft_member_list(Drafts& drafts, const fs::path& file, ByteView bytes) {
  drafts.add(file, {reinterpret_cast<const char*>(bytes.data()), bytes.size()}, kEveryone, Sync::kYes);
}

link::MemberList read_member_list(const fs::path& file) {
  return parse_member_list(os::read_file(file, link::kMaxMemberListBytes), file);
}

link::MemberList parse_member_list(std::string_view bytes, const fs::path& file) {
  try {
    return link::MemberList(bytes_of(bytes));
  } catch (const InputError& error) {
    throw InputError(file.string() + ": " + error.what());
  }
}

fs::path signers_list_file(const fs::path& key, const fs::path& members) {
  std::filesystem::path list = members.empty() ? key.parent_path() / kMemberListName : members;
  const std::filesystem::path operators = key.parent_path() / ".." / kMemberListName;
  if (members.empty() && !os::has_content(list) && os::has_content(operators)) list = operators;
  return list;
}

link::MemberList read_signers_list(const fs::path& key, const fs::path& members) {
  return read_member_list(signers_list_file(key, members));
}

std::vector<Authority> read_signers_authorities(const fs::path& key) {
  const KeyFile file = read_key_file(key);
  const auto* const own = std::get_if<DeviceKeys>(&file);
  return own == nullptr ? std::vector<Authority>() : own->authorities;
}

std::optional<Authority> newest_signer(std::span<const Authority> authorities, const link::Membership& list) {
  std::optional<Authority> signer;
  for (const Authority& authority : authorities) {
    const auto is_its = [&](const link::Generation& generation) {
      return generation.issuer == authority.key && !generation.is_lost;
    };
    if (std::ranges::any_of(list.generations, is_its)) signer = authority;
  }
  return signer;
}

link::SigningKey read_signing_key(const std::filesystem::path& key, const std::filesystem::path& members) {
  const KeyFile file = read_key_file(key);
  const auto* const own = std::get_if<DeviceKeys>(&file);
  if (own == nullptr)
    throw InputError(key.string() +
                     " is a whole network's key. Sign with one from `canopy keys certify --role`");
  const link::MemberList list = read_signers_list(key, members);
  std::vector<link::DeviceKey> keys = own->keys;
  if (!own->locker) return list.signing_key(keys);
  // An operator who has lost the key in force cannot put its secret in a new key file, so the signer keeps
  // it.
  const std::filesystem::path kept_file = key.string() + ".earlier";
  const std::vector<link::DeviceKey> kept =
      unlock_keys(content_or_nothing(kept_file, kMaxLockedBytes), *own->locker);
  const auto lacks = [](const std::vector<link::DeviceKey>& all, const link::DeviceKey& one) {
    return std::ranges::count(all, one.issuer, &link::DeviceKey::issuer) == 0;
  };
  for (const link::DeviceKey& earlier : kept) {
    if (lacks(keys, earlier) &&
        std::ranges::count(list.membership().generations, earlier.issuer, &link::Generation::issuer) > 0)
      keys.push_back(earlier);
  }
  link::SigningKey signing = list.signing_key(keys);
  try {
    if (!lacks(kept, own->keys.back())) return signing;
    // Any earlier key file opens the lock, so the file must be as private as the key.
    Drafts drafts;
    drafts.add(kept_file, lock_keys(keys, *own->locker), 0600, Drafts::Sync::kYes);
    drafts.commit();
  } catch (const InputError&) {
    return signing;  // The key's folder may be read-only.
  }
  return signing;
}

}  // namespace canopy::daemon
