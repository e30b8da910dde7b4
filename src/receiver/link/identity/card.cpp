#include "link/identity/card.h"

namespace canopy::link {
namespace {

constexpr std::array<std::uint8_t, 4> kMagic = {'C', 'R', 'D', '1'};

Bytes signed_content(DeviceId id, Day day, const PublicKey& key) {
  Bytes content;
  ByteWriter out(content);
  out.put_bytes(kMagic);
  out.put(id);
  out.put(day);
  out.put_bytes(key);
  return content;
}

}  // namespace

Secret first_day_secret(const NetworkKey& key, DeviceId enroller, Day first_day) {
  return derive(key, "enroller", std::uint64_t{first_day} << 32U | enroller);
}

Secret later_day_secret(Secret secret, std::size_t days) {
  for (; days > 0; --days) secret = derive(secret, "tomorrow", 0);
  return secret;
}

Signer day_signer(const Secret& day_secret) { return Signer(derive(day_secret, "cards   ", 0)); }

Card sign_card(const Signer& day_signer, DeviceId id, Day day, const PublicKey& key) {
  return {day, key, day_signer.sign(signed_content(id, day, key))};
}

bool is_signed(const Delegation& delegation, DeviceId id, const Card& card) {
  return is_signed(delegation.day_keys.at(card.day - delegation.first_day),
                   signed_content(id, card.day, card.key), card.signature);
}

void put_card(ByteWriter& out, const Card& card) {
  out.put(card.day);
  out.put_bytes(card.key);
  out.put_bytes(card.signature);
}

Card get_card(ByteReader& in) {
  return {in.get<Day>(), get_fixed<sizeof(PublicKey)>(in), get_fixed<sizeof(Signature)>(in)};
}

}  // namespace canopy::link
