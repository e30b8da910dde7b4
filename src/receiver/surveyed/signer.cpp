#include "surveyed/signer.h"

#include "bulletin/item.h"

namespace canopy::surveyed {

Bytes sign_statement(const bulletin::AllClear& statement, Epoch epoch, const link::SigningKey& key) {
  const auto issued = static_cast<std::uint32_t>(epoch + 1);
  return bulletin::sign_item(bulletin::Kind::kAllClear, issued, issued + bulletin::kAllClearLifeS,
                             encode(statement), key);
}

}  // namespace canopy::surveyed
