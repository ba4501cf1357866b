// Usage: print_result final|optional ANCHOR_FILE CERTIFICATE_FILE
// Prints the certificate's fields, or the error, as lines of a name and a value.

#include <inttypes.h>
#include <pelagic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static char contents[PELAGIC_MAX_INPUT_SIZE + 1];

static size_t read_contents(const char *path) {
    FILE *file = fopen(path, "rb");
    if (file == NULL) {
        abort();
    }
    size_t length = fread(contents, 1, sizeof contents, file);
    fclose(file);
    return length;
}

static void print_hex(const char *name, const uint8_t *bytes, size_t length) {
    printf("%s ", name);
    for (size_t index = 0; index < length; index++) {
        printf("%02x", bytes[index]);
    }
    printf("\n");
}

static void print_certificate(const PelagicCertificate *certificate) {
    printf("epoch %" PRIu64 "\nheight %" PRIu64 "\nround %" PRIu64 "\nview %" PRIu32 "\n", certificate->epoch,
           certificate->height, certificate->round, certificate->view);
    printf("committee_size %d\nsigner_count %d\nis_final %d\n", certificate->committee_size,
           certificate->signer_count, certificate->is_final);
    print_hex("block_hash", certificate->block_hash, 32);
    print_hex("parent_hash", certificate->parent_hash, 32);
    print_hex("committee_root", certificate->committee_root, 32);
    print_hex("transcript_root", certificate->transcript_root, 32);
    print_hex("signer_bitmap", certificate->signer_bitmap, (certificate->committee_size + 7) / 8);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) {
        return 2;
    }
    PelagicError error;
    PelagicCertificate certificate;
    PelagicAnchor *anchor = pelagic_parse_anchor(contents, read_contents(arguments[2]), &error);
    size_t length = read_contents(arguments[3]);
    bool requires_receipt = strcmp(arguments[1], "final") == 0;
    if (anchor != NULL && (requires_receipt ? pelagic_verify_final : pelagic_verify_allowing_no_receipt)(
                              anchor, contents, length, &certificate, &error)) {
        print_certificate(&certificate);
    } else {
        printf("code %s\nmessage %s\n", error.code, error.message);
    }
    pelagic_free_anchor(anchor);
    return 0;
}
