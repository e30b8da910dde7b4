#include "link/identity/tags.h"

#include <sodium.h>

#include "link/sections.h"

namespace canopy::link {
namespace {

using Tag = std::array<std::uint8_t, kListenerTagBytes>;
static_assert(sizeof(Tag) == crypto_shorthash_BYTES && sizeof(TagKey) == crypto_shorthash_KEYBYTES);

Secret digest_of(const Secret& context, ByteView head, ByteView before_tags) {
  crypto_generichash_state state;
  Secret digest;
  crypto_generichash_init(&state, nullptr, 0, digest.size());
  for (const ByteView piece : {ByteView(context), head, before_tags})
    crypto_generichash_update(&state, piece.data(), piece.size());
  crypto_generichash_final(&state, digest.data(), digest.size());
  return digest;
}

Tag tag_of(const TagKey& key, const Secret& digest) {
  Tag tag;
  crypto_shorthash(tag.data(), digest.data(), digest.size(), key.data());
  return tag;
}

// The section's last byte is their number, so a reader finds them without parsing the rest.
ByteView tags_in(ByteView secret) {
  const std::size_t bytes = secret.empty() ? 0 : kListenerTagBytes * secret.back();
  if (bytes == 0 || bytes >= secret.size()) return {};
  const ByteView content = secret.last(bytes + 1);
  Bytes section;
  put_section(section, SectionType::kTags, content);
  const bool is_last =
      section.size() <= secret.size() && std::ranges::equal(section, secret.last(section.size()));
  return is_last ? content.first(bytes) : ByteView();
}

}  // namespace

TagKey tag_key(const Secret& pair_key) {
  TagKey key;
  crypto_kdf_derive_from_key(key.data(), key.size(), 0, "tags    ", pair_key.data());
  return key;
}

void put_tags(Bytes& datagram, std::size_t head_bytes, const Secret& context, std::span<const TagKey> keys) {
  if (keys.empty()) return;
  const Bytes room(kListenerTagBytes * keys.size() + 1, static_cast<std::uint8_t>(keys.size()));
  put_section(datagram, SectionType::kTags, room);
  const ByteView covered = ByteView(datagram).first(datagram.size() - room.size());
  const Secret digest = digest_of(context, covered.first(head_bytes), covered.subspan(head_bytes));
  auto out = datagram.end() - std::ssize(room);
  for (const TagKey& key : keys) out = std::ranges::copy(tag_of(key, digest), out).out;
}

bool has_tags(ByteView secret) { return !tags_in(secret).empty(); }

bool has_tag(const TagKey& key, const Secret& context, ByteView head, ByteView secret) {
  const ByteView tags = tags_in(secret);
  if (tags.empty()) return false;
  const Tag own = tag_of(key, digest_of(context, head, secret.first(secret.size() - tags.size() - 1)));
  bool is_found = false;
  for (std::size_t at = 0; at < tags.size(); at += own.size())
    is_found |= sodium_memcmp(&tags[at], own.data(), own.size()) == 0;
  return is_found;
}

}  // namespace canopy::link
