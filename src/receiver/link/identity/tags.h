// A multicast may end with a section of tags, each under the key that its sender shares with one listener.
// A listener that finds its own need not check the signature, which takes twenty times as long. Only
// those two can make that tag, as only they can make a unicast between them.
#pragma once

#include "link/identity/keys.h"

namespace canopy::link {

using TagKey = std::array<std::uint8_t, 16>;
inline constexpr std::size_t kListenerTagBytes = 8;

// From the pair's key for one direction.
TagKey tag_key(const Secret& pair_key);
// What so many tags add to a datagram, at most.
constexpr std::size_t tags_bytes(std::size_t count) { return count == 0 ? 0 : 5 + kListenerTagBytes * count; }
// Appends the section to a datagram that is not yet encrypted. The tags cover `context` and all before them.
void put_tags(Bytes& datagram, std::size_t head_bytes, const Secret& context, std::span<const TagKey> keys);
// These two take a secret part that is decrypted, and not yet proven.
bool has_tags(ByteView secret);
bool has_tag(const TagKey& key, const Secret& context, ByteView head, ByteView secret);

}  // namespace canopy::link
