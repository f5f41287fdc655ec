#include "platform/os/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "platform/os/openssl.h"

namespace quorra::inline platform {
namespace {

// The P-256 key with this private scalar.
auto key_from(Digest scalar) {
  using namespace std::string_view_literals;
  scalar[0] &= std::byte{0x7f};                       // Keeps it below the curve's order.
  std::string der("\x30\x31\x02\x01\x01\x04\x20"sv);  // An ECPrivateKey, RFC 5915.
  der += text_of(scalar);
  der += "\xa0\x0a\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"sv;
  const auto* cursor = reinterpret_cast<const unsigned char*>(der.data());
  return own(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &cursor, der.size()), EVP_PKEY_free);
}

// The dates are fixed, so that neither a wrong clock nor a long study can cause an outage.
auto draft(const std::string& name, uint64_t serial, EVP_PKEY* key) {
  auto certificate = own(X509_new(), X509_free);
  X509* x509 = certificate.get();
  X509_set_version(x509, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(x509), serial);
  ASN1_TIME_set_string_X509(X509_getm_notBefore(x509), "19500101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(x509), "99991231235959Z");
  X509_NAME_add_entry_by_txt(X509_get_subject_name(x509), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  QUORRA_CHECK(X509_set_pubkey(x509, key));
  return certificate;
}

void sign(X509* subject, X509* issuer, EVP_PKEY* issuer_key,
          std::vector<std::pair<int, std::string>> extensions) {
  X509_set_issuer_name(subject, X509_get_subject_name(issuer));
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, subject, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [kind, value] : extensions) {
    const auto extension =
        own(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    X509_add_ext(subject, extension.get(), -1);
  }
  QUORRA_CHECK(X509_sign(subject, issuer_key, EVP_sha256()));
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::string names = "DNS:quorra.invalid";  // The list may not be empty.
  for (const std::string& host : hosts) {
    if (host.empty() || host.find(',') != std::string::npos) continue;
    ASN1_OCTET_STRING* ip = a2i_IPADDRESS(host.c_str());
    names += (ip ? ",IP:" : ",DNS:") + host;
    ASN1_OCTET_STRING_free(ip);
  }
  return names;
}

std::string pem(auto write, auto... arguments) {
  const auto memory = own(BIO_new(BIO_s_mem()), BIO_free_all);
  QUORRA_CHECK(write(memory.get(), arguments...));
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

}  // namespace

Certificate issue_certificate(const Credentials& credentials, std::string_view purpose,
                              const std::vector<std::string>& hosts) {
  const Digest seed = derive_key(credentials, "authority for " + std::string(purpose));
  const auto authority_key = key_from(seed);
  // Each study's authority has its own name, so that a browser can trust several.
  const uint64_t number = checksum(keyed_digest(seed, bytes_of("name")));
  const auto authority = draft("Quorra study " + std::to_string(number), 1, authority_key.get());
  sign(authority.get(), authority.get(), authority_key.get(),
       {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});

  const auto key = own(EVP_EC_gen("P-256"), EVP_PKEY_free);
  uint64_t serial = 0;
  fill_random(std::as_writable_bytes(std::span(&serial, 1)));
  const auto certificate = draft("Quorra node", serial, key.get());
  sign(certificate.get(), authority.get(), authority_key.get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_subject_alt_name, alternative_names(hosts)}});
  return {pem(PEM_write_bio_X509, authority.get()), pem(PEM_write_bio_X509, certificate.get()),
          pem(PEM_write_bio_PrivateKey, key.get(), nullptr, nullptr, 0, nullptr, nullptr)};
}

bool same_key(const std::string& one, const std::string& other) {
  const auto read = [](const std::string& text) {
    const auto memory = own(BIO_new_mem_buf(text.c_str(), -1), BIO_free_all);
    return std::shared_ptr<X509>(PEM_read_bio_X509(memory.get(), nullptr, nullptr, nullptr),
                                 X509_free);
  };
  const auto first = read(one), second = read(other);
  return first && second && X509_verify(first.get(), X509_get0_pubkey(second.get())) == 1 &&
         X509_PUBKEY_eq(X509_get_X509_PUBKEY(first.get()), X509_get_X509_PUBKEY(second.get())) == 1;
}

}  // namespace quorra::inline platform
