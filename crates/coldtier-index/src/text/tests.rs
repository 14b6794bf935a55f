use super::*;

fn join_tokens(options: &FullTextOptions, text: &str) -> String {
    let mut tokens = Vec::new();
    Tokenizer::new(options).for_each_token(text, |token| tokens.push(token.to_owned()));
    tokens.join("|")
}

#[test]
fn splits_text_by_tokenizer_kind() {
    let text = "Obj.method(snake_case) 日本 a😀 3.14";
    for (kind, expected) in [
        (TokenizerKind::WordV4, "obj.method|snake_case|日|本|a|😀|3.14"),
        (TokenizerKind::WordV2, "obj|method|snake|case|日|本|a|😀|3|14"),
        (TokenizerKind::WordV1, "obj|method|snake|case|日本|a|😀|3|14"),
        (TokenizerKind::WordV0, "obj|method|snake|case|日本|a|3|14"),
        (TokenizerKind::Whitespace, "obj.method(snake_case)|日本|a😀|3.14"),
        (TokenizerKind::CodeV1, "obj|method|snake_case|snake|case|日|本|a|3|14"),
        (TokenizerKind::Code, "obj|method|snake_case|snake|case|日本|日|本|a|3|14"),
    ] {
        assert_eq!(join_tokens(&FullTextOptions::new(kind), text), expected, "{kind:?}");
    }
    let options = FullTextOptions::new(TokenizerKind::PreTokenizedArray);
    assert_eq!(join_tokens(&options, "New York"), "New York");
}

#[test]
fn code_tokenizer_emits_identifiers_and_their_parts() {
    let options = FullTextOptions::new(TokenizerKind::Code);
    let hash = "0123456789abcdef".repeat(4);
    for (text, expected) in [
        ("getUserName", "getusername|get|user|name"),
        ("get_user_name", "get_user_name|get|user|name"),
        ("parseHTTPResponse", "parsehttpresponse|parse|http|response"),
        ("base64Encode utf8", "base64encode|base64|encode|utf8"),
        ("__init__ _ User HTTP", "__init__|init|user|http"),
        ("parseHTTP2Header", "parsehttp2header|parse|http2|header"),
        ("MAX_SIZE", "max_size|max|size"),
        ("größeÄndern→x", "größeändern|größe|ändern|x"),
        ("parseURLs getIDsOf", "parseurls|parse|urls|getidsof|get|ids|of"),
        ("URLAsText APIsOf DBUser", "urlastext|url|as|text|apisof|apis|of|dbuser|db|user"),
        ("C++17 C#, $userId", "c++|c|17|c#|c|$userid|userid|user|id"),
        ("@Test #if a@b a#b", "@test|test|#if|if|a|b|a|b"),
        ("ユーザ・idを", "ユー|ユ|ーザ|ー|ザ|id|を"),
        ("사용자 ผู้ใช้", "사용|사|용자|용|자|ผู้ใ|ผู้|ใช้|ใ|ช้"),
        ("for x in y", "for|x|in|y"),
        (&hash, &hash),
    ] {
        assert_eq!(join_tokens(&options, text), expected);
    }
}

#[test]
fn first_code_revision_keeps_its_tokens() {
    let options = FullTextOptions::new(TokenizerKind::CodeV1);
    assert_eq!(
        join_tokens(&options, "parseURLs C++ $a ユーザ"),
        "parseurls|parse|ur|ls|c|a|ユーザ"
    );
}

#[test]
fn applies_options_in_order() {
    let default = FullTextOptions::new(TokenizerKind::WordV4);
    let text = "The Cafés will be running";
    for (options, expected) in [
        (default.clone(), "the|cafés|will|be|running"),
        (FullTextOptions { case_sensitive: true, ..default }, "The|Cafés|will|be|running"),
        (FullTextOptions { remove_stopwords: true, ..default }, "cafés|will|running"),
        (FullTextOptions { max_token_length: 4, ..default }, "the|will|be"),
        (
            FullTextOptions { stemming: true, ascii_folding: true, ..default },
            "the|cafe|will|be|run",
        ),
    ] {
        assert_eq!(join_tokens(&options, text), expected);
    }
}

#[test]
fn every_language_has_stopwords() {
    use Language::*;
    for language in [
        Arabic, Danish, Dutch, English, Finnish, French, German, Greek, Hungarian, Italian,
        Norwegian, Portuguese, Romanian, Russian, Spanish, Swedish, Tamil, Turkish,
    ] {
        let (words, normalizer) =
            (language::get_stopwords(language), Normalizer(TokenizerKind::WordV4));
        assert!(words.len() > 40, "{language:?}");
        for word in words {
            assert!(words.contains(&*normalizer.normalize_text(word)), "{language:?}: {word}");
        }
    }
}

#[test]
fn ascii_fast_path_equals_unicode_path() {
    let ascii = "if (a.b_c != 1,000.5) { x::Y = 'it's'; } HTTPServer2Go __a__\r\n";
    for kind in [TokenizerKind::WordV0, TokenizerKind::WordV4, TokenizerKind::Code] {
        let options = FullTextOptions::new(kind);
        let non_ascii = ascii.replace(' ', "\u{A0}");
        assert_eq!(join_tokens(&options, ascii), join_tokens(&options, &non_ascii), "{kind:?}");
    }
}

#[test]
fn normalization_keeps_words_apart_from_symbols() {
    use TokenizerKind::*;
    for (kind, text, expected) in [
        (WordV4, "Java™ note¹ CO₂ 1½ ①", "java|tm|note|1|co2|1|1⁄2|1"),
        (WordV4, "it´s O’Hara J\u{30C} ⽇", "it's|o|hara|ǰ|日"),
        (WordV4, "❤\u{FE0F} مـرحبا", "❤|مرحبا"),
        (WordV2, "ผู้\u{200B}ใช้ a\u{200B}b", "ผู้|ใช้|ab"),
        (Whitespace, "e\u{2011}mail\u{A0}l’été", "e-mail|l'été"),
        (CodeV3, "Ｃ＋＋ get\u{AD}User", "c++|c|getuser|get|user"),
    ] {
        let options = FullTextOptions { unicode_normalization: true, ..FullTextOptions::new(kind) };
        assert_eq!(join_tokens(&options, text), expected);
    }
}

#[test]
fn options_without_normalization_have_the_bytes_of_format_version_3() {
    for (ascii_folding, unicode_normalization, expected) in
        [(false, false, 0), (true, false, 1), (false, true, 2), (true, true, 3)]
    {
        let default = FullTextOptions::new(TokenizerKind::WordV4);
        let options = FullTextOptions { ascii_folding, unicode_normalization, ..default };
        let bytes = postcard::to_stdvec(&options).unwrap();
        assert_eq!(bytes[3 * size_of::<f64>()..], [4, 0, 0, 0, expected, 3, 39]);
        assert_eq!(postcard::from_bytes(&bytes), Ok(options));
    }
}
