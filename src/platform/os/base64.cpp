#include "platform/os/base64.h"

#include <openssl/evp.h>

#include <stdexcept>

namespace quorra::inline platform {

std::string to_base64(std::string_view bytes) {
  if (bytes.size() > 1'500'000'000)
    throw std::runtime_error("over 1.5 GB would have to be one text");
  std::string text(bytes.size() / 3 * 4 + 5, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              int(bytes.size())));
  return text;
}

}  // namespace quorra::inline platform
