// Usage: check_arguments ANCHOR_JSON FINAL_CERTIFICATE_HEX
// Checks what the library does with bad pointers and lengths, and with its outputs.

#include <assert.h>
#include <pelagic.h>
#include <string.h>

static PelagicError error;

static bool has_error(const char *code, const char *message_prefix) {
    return strcmp(error.code, code) == 0 && strstr(error.message, message_prefix) == error.message;
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 3);
    assert(!pelagic_parse_anchor(NULL, 1, &error) && has_error("invalid_argument", "contents is NULL"));
    assert(!pelagic_parse_anchor("", SIZE_MAX, &error) && has_error("too_large", "length"));
    assert(!pelagic_parse_anchor("", 0, &error) && has_error("invalid_anchor", "trust anchor JSON"));
    assert(!pelagic_parse_anchor("", 0, NULL));
    PelagicAnchor *anchor = pelagic_parse_anchor(arguments[1], strlen(arguments[1]), &error);
    assert(anchor && error.code[0] == 0 && error.message[0] == 0);

    const char *hex = arguments[2];
    size_t length = strlen(hex);
    PelagicCertificate outputs[2];
    assert(!pelagic_verify_final(NULL, hex, length, outputs, &error));
    assert(has_error("invalid_argument", "anchor is NULL"));
    assert(!pelagic_verify_final((void *)((char *)anchor + 1), hex, length, outputs, &error));
    assert(has_error("invalid_argument", "anchor is not aligned"));
    assert(!pelagic_verify_final(anchor, NULL, 0, outputs, &error));
    assert(has_error("invalid_argument", "contents is NULL"));
    assert(!pelagic_verify_final(anchor, hex, length, NULL, &error));
    assert(has_error("invalid_argument", "certificate is NULL"));
    assert(!pelagic_verify_final(anchor, hex, length, (void *)((char *)outputs + 1), &error));
    assert(has_error("invalid_argument", "certificate is not aligned"));
    assert(!pelagic_verify_final(anchor, hex, SIZE_MAX, outputs, &error) && has_error("too_large", "length"));

    // A failure leaves no field of an earlier success.
    assert(pelagic_verify_final(anchor, hex, length, outputs, NULL) && outputs->is_final && outputs->height);
    assert(!pelagic_verify_final(anchor, hex, length - 2, outputs, NULL));
    assert(!outputs->is_final && outputs->height == 0);

    pelagic_free_anchor(anchor);
    pelagic_free_anchor(NULL);
    return 0;
}
